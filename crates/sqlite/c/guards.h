/* What guards.patch calls, so that no statement ends the process or tells of another's. */

/* Says whether the thread has less than nRoom bytes left of the stack that SQLite may use. If so,
** the connection is out of memory, from which SQLite can return at any point.
**
** SQLite's own limits on depth multiply. But whatever deepens a tree allocates at its deepest, and
** what recurses from one tree into another passes the code generator of an expression or a SELECT,
** or the virtual machine. The recursions that can't fail, such as freeing a tree, have the rest of
** the stack. */
static int twIsTooDeep(sqlite3*, uptr nRoom);

/* A statement starts only with this much room, as its hooks don't all survive a lack of memory. */
#define TW_STEP_STACK 65536

/* src/stack.rs, src/text.rs and src/sharing.rs */
_Bool twIsBelowFloor(sqlite3*, uptr, uptr*);
_Bool twIsUtf8(const char*);
_Bool twIsMadeOnUse(Module*);
