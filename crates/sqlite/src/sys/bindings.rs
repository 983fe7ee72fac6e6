// All that Rust knows of SQLite's insides. `mod.rs` makes types, methods and constants of this file.
// `shims.rs`, a part of the build script, makes C of it: an assertion of each number and of each
// field's type, and a one-line function for each call, in which `it` is the structure.
//
// After an `@` comes a structure's size or a field's offset, on a 64-bit machine. After a `|` comes
// that under `SQLITE_DEBUG`, if it differs. `scripts/sqlite-bindings.py` fills all numbers in.
//
// A field's second name gives a `Field`, by which it can be set. What isn't `pub` holds only under a
// condition, as the arm of a union does, and the method that wraps it sees to that.

structures! {
    /// A string that ends in a NUL.
    Text = "char" {
        calls {
            pub is_true() -> bool = "sqlite3GetBoolean(it, 0)";
            read_token(kind: Field<i32>) -> i64 = "sqlite3GetToken((u8*)it, kind)";
        }
    }

    /// A part of the statement that is being parsed.
    Token = "Token" {
        fields {
            start, start_mut: Address = "z" @ 0;
            length, length_mut: u32 = "n" @ 8;
        }
    }

    /// A connection.
    Db = "sqlite3" {
        fields {
            files: Address = "aDb" @ 32;
            pub flags: u64 = "flags" @ 48;
            pub state_flags, state_flags_mut: u32 = "mDbFlags" @ 44;
            pub encoding: u8 = "enc" @ 96;
            pub auto_commit: u8 = "autoCommit" @ 97;
            malloc_failed: u8 = "mallocFailed" @ 99;
            pub changes, changes_mut: i64 = "nChange" @ 144;
            pub total_changes, total_changes_mut: i64 = "nTotalChange" @ 152;
            init_busy: u8 = "init.busy" @ 245;
            pub pre_update: Option<PreUpdate> = "pPreUpdate" @ 416;
            pub has_retyped, has_retyped_mut: bool = "twHasRetyped" @ 168;
            pub is_loading, is_loading_mut: bool = "twIsLoading" @ 109;
            pub passes_back, passes_back_mut: bool = "twPassesBack" @ 110;
            pub gives_stored, gives_stored_mut: bool = "twGivesStored" @ 112;
            pub saw_short_record, saw_short_record_mut: bool = "twSawShortRecord" @ 111;
            pub journals, journals_mut: bool = "twJournals" @ 129;
            pub spills_rowids, spills_rowids_mut: bool = "twSpillsRowids" @ 128;
            pub rowid_seed, rowid_seed_mut: u64 = "twRowidSeed" @ 120;
        }
        calls {
            pub run_out_of_memory() = "sqlite3OomFault(it)";
            pub disable_optimization(which: i32) = "it->dbOptFlags |= OptMask(which)";
            pub has_writable_schema() -> bool = "sqlite3WritableSchema(it)";
            pub is_shadow_table(name: Text) -> bool = "sqlite3ShadowTableName(it, name, 0)";
            pub table(name: Text) -> Option<Table> = "sqlite3FindTable(it, name, 0)";
            pub module(name: Text) -> Option<Module> = "sqlite3HashFind(&it->aModule, name)";
            pub function(name: Text, arguments: i32) -> Option<Function> =
                "sqlite3FindFunction(it, name, arguments, SQLITE_UTF8, 0)";
            pub new_leaf(op: u8, token: Option<Text>) -> Option<Expr> = "sqlite3Expr(it, op, token)";
            pub copy(expr: Expr) -> Option<Expr> = "sqlite3ExprDup(it, expr, 0)";
            copy_text(text: Text) -> Option<Text> = "sqlite3DbStrDup(it, text)";
            allocate_zeros(bytes: u64) -> Address = "sqlite3DbMallocZero(it, bytes)";
        }
        unsafe_calls {
            free(memory: Address) = "sqlite3DbFree(it, memory)";
            delete(expr: Expr) = "sqlite3ExprDelete(it, expr)";
            evaluate(expr: Option<Expr>, affinity: u8, value: Address) =
                "sqlite3ValueFromExpr(it, expr, ENC(it), affinity, value)";
            grow(list: ExprList, items: i32) -> ExprList =
                "sqlite3DbRealloc(it, list, SZ_EXPRLIST(items))";
        }
    }

    /// One of a connection's databases, such as `main`.
    File = "Db" @ 32 {
        fields {
            pub btree: Option<Btree> = "pBt" @ 8;
            pub schema: Schema = "pSchema" @ 24;
        }
    }

    Btree = "Btree" {
        calls {
            pager() -> Pager = "sqlite3BtreePager(it)";
        }
        unsafe_calls {
            create(root: Field<u32>, flags: i32) -> i32 = "sqlite3BtreeCreateTable(it, root, flags)";
            drop_tree(root: i32, moved: Field<i32>) -> i32 = "sqlite3BtreeDropTable(it, root, moved)";
        }
    }

    Pager = "Pager" {
        fields { has_read, has_read_mut: bool = "hasHeldSharedLock" @ 28; }
        calls {
            cache() -> PageCache = "(PCache1*)it->pPCache->pCache";
        }
    }

    PageCache = "PCache1" {
        fields {
            count: u32 = "nPage" @ 56;
            unused_count: u32 = "nRecyclable" @ 52;
            highest_number, highest_number_mut: u32 = "iMaxKey" @ 44;
        }
        calls {
            is_alone() -> bool = "it->pGroup!=&pcache1.grp";
        }
        unsafe_calls {
            free_oldest() =
                "pcache1RemoveFromHash(PAGE_TO_PGHDR1(pcache1PinPage(it->pGroup->lru.pLruPrev)), 1)";
        }
    }

    Schema = "Schema" {
        fields {
            pub cookie: i32 = "schema_cookie" @ 0;
            pub generation: i32 = "iGeneration" @ 4;
            first_table: Option<HashEntry> = "tblHash.first" @ 16;
        }
    }

    HashEntry = "HashElem" {
        fields {
            next: Option<HashEntry> = "next" @ 0;
            data: Address = "data" @ 16;
        }
    }

    /// The change that the pre-update hook is being told of.
    PreUpdate = "PreUpdate" {
        fields { pub cursor: Cursor = "pCsr" @ 8; }
    }

    Cursor = "VdbeCursor" {
        fields { pub picked_rowid: i64 = "twPickedRowid" @ 16 | 24; }
    }

    Function = "FuncDef" {
        fields { pub flags, flags_mut: u32 = "funcFlags" @ 4; }
    }

    /// A kind of virtual table.
    Module = "Module" {
        fields {
            pub methods: Methods = "pModule" @ 0;
            data: Address = "pAux" @ 24;
        }
    }

    Methods = "sqlite3_module" {
        fields {
            version: i32 = "iVersion" @ 0;
            shadow_name: Address = "xShadowName" @ 184;
        }
        calls {
            pub are_of_pragmas() -> bool = "it==&pragmaVtabModule";
            pub are_of_json_each() -> bool = "it==&jsonEachModule";
        }
    }

    Fts5 = "Fts5Global" {
        fields { last_cursor, last_cursor_mut: i64 = "iNextId" @ 56; }
    }

    /// A table, a view, or the description of a subquery's results.
    Table = "Table" {
        fields {
            pub name: Option<Text> = "zName" @ 0;
            first_column: Address = "aCol" @ 8;
            first_index: Option<Index> = "pIndex" @ 16;
            pub flags, flags_mut: u32 = "tabFlags" @ 48;
            rowid_column: i16 = "iPKey" @ 52;
            column_count: i16 = "nCol" @ 54;
            pub rows, rows_mut: i16 = "nRowLogEst" @ 58;
            pub on_rowid_conflict: u8 = "keyConf" @ 62;
            pub kind: u8 = "eTabType" @ 63;
            module_arguments: Field<Text> = "u.vtab.azArg" @ 72;
            connections: Address = "u.vtab.p" @ 80;
            pub first_trigger: Option<Trigger> = "pTrigger" @ 88;
        }
        calls {
            pub default_or_formula(column: Column) -> Option<Expr> = "sqlite3ColumnExpr(it, column)";
            pub storage_place(column: i32) -> i32 = "sqlite3TableColumnToStorage(it, column)";
            pub primary_key() -> Option<Index> = "sqlite3PrimaryKeyIndex(it)";
            place_of(name: Text) -> i32 = "sqlite3ColumnIndex(it, name)";
        }
        unsafe_calls { disconnect(db: Db) = "sqlite3VtabDisconnect(db, it)"; }
    }

    Column = "Column" @ 24 {
        fields {
            pub name: Text = "zCnName" @ 0;
            pub affinity, affinity_mut: u8 = "affinity" @ 9;
            pub compare_as, compare_as_mut: u8 = "twCompareAs" @ 12;
            pub key_as, key_as_mut: u8 = "twKeyAs" @ 13;
            pub reals, reals_mut: u8 = "twReals" @ 14;
            pub passes_through, passes_through_mut: bool = "twPassesThrough" @ 15;
            pub client_collation, client_collation_mut: u8 = "twCollation" @ 16;
            default_place: u16 = "iDflt" @ 18;
            pub flags, flags_mut: u16 = "colFlags" @ 20;
        }
        calls {
            pub on_null() -> u8 = "it->notNull";
            pub collation() -> Option<Text> = "(char*)sqlite3ColumnColl(it)";
        }
    }

    Index = "Index" {
        fields {
            pub name: Text = "zName" @ 0;
            first_column: Address = "aiColumn" @ 8;
            first_estimate: Address = "aiRowLogEst" @ 16;
            pub table: Table = "pTable" @ 24;
            next: Option<Index> = "pNext" @ 40;
            first_collation: Address = "azColl" @ 64;
            pub condition: Option<Expr> = "pPartIdxWhere" @ 72;
            pub expressions: ExprList = "aColExpr" @ 80;
            key_count: u16 = "nKeyCol" @ 94;
            column_count: u16 = "nColumn" @ 96;
            pub on_conflict, on_conflict_mut: u8 = "onError" @ 98;
        }
        calls {
            pub is_primary_key() -> bool = "IsPrimaryKeyIndex(it)";
            pub use_default_estimates() = "sqlite3DefaultRowEst(it)";
            pub is_former_key() -> bool = "it->twFormerKey";
            pub is_newer_key() -> bool = "it->twNewerKey";
            pub set_former_key(to: bool) = "it->twFormerKey = to";
            pub set_newer_key(to: bool) = "it->twNewerKey = to";
            pub set_unique_and_not_null(to: bool) = "it->uniqNotNull = to";
            pub set_hidden_from_planner(to: bool) = "it->bNoQuery = to";
            pub field_of(column: i32) -> i32 = "sqlite3TableColumnToIndex(it, column)";
        }
    }

    ForeignKey = "FKey" {
        fields {
            pub child: Table = "pFrom" @ 0;
            pub parent_name: Text = "zTo" @ 16;
            pub deferred: u8 = "isDeferred" @ 44;
            pub first_child_column: i32 = "aCol[0].iFrom" @ 64;
            column_count: i32 = "nCol" @ 40;
        }
        unsafe_calls {
            parent_column(place: i32) -> Option<Text> = "it->aCol[place].zCol";
            child_column(place: i32) -> i32 = "it->aCol[place].iFrom";
        }
    }

    Trigger = "Trigger" {
        fields {
            pub name: Option<Text> = "zName" @ 0;
            pub table_name: Option<Text> = "table" @ 8;
            pub event: u8 = "op" @ 16;
            pub columns: Option<IdList> = "pColumns" @ 32;
            pub next: Option<Trigger> = "pNext" @ 64;
        }
    }

    Upsert = "Upsert" {
        fields {
            pub target: ExprList = "pUpsertTarget" @ 0;
            pub does_update: bool = "isDoUpdate" @ 40;
        }
    }

    /// A node of an expression. Hooks see only resolved ones, which SQLite never stores cut short.
    Expr = "Expr" @ 72 {
        fields {
            pub op: u8 = "op" @ 0;
            pub given_affinity: u8 = "affExpr" @ 1;
            former_op: u8 = "op2" @ 2;
            pub flags: u32 = "flags" @ 4;
            as_token: Option<Text> = "u.zToken" @ 8;
            pub left, left_mut: Option<Expr> = "pLeft" @ 16;
            pub right, right_mut: Option<Expr> = "pRight" @ 24;
            as_list: ExprList = "x.pList" @ 32;
            as_select: Option<Select> = "x.pSelect" @ 32;
            pub cursor: i32 = "iTable" @ 44;
            short_column: i16 = "iColumn" @ 48;
            as_join: i32 = "w.iJoin" @ 52;
            as_table: Option<Table> = "y.pTab" @ 64;
            as_window: Option<Window> = "y.pWin" @ 64;
        }
        calls {
            pub affinity() -> u8 = "sqlite3ExprAffinity(it)";
            pub without_collation() -> Option<Expr> = "sqlite3ExprSkipCollate(it)";
            mark_join(join: i32, flags: u32) = "sqlite3SetJoinExpr(it, join, flags)";
            take_join_marks(from: Expr) = "transferJoinMarkings(it, from)";
            attach(db: Db, left: Expr) = "sqlite3ExprAttachSubtrees(db, it, left, 0)";
        }
        unsafe_calls {
            vector_field(field: i32) -> Option<Expr> = "sqlite3VectorFieldSubexpr(it, field)";
        }
    }

    /// The start of an [`ExprList`] that isn't empty.
    ListHead = "ExprList" {
        fields {
            count, count_mut: i32 = "nExpr" @ 0;
            capacity, capacity_mut: i32 = "nAlloc" @ 4;
            items, items_mut: Inline = "a" @ 8;
        }
    }

    /// An item of an [`ExprList`].
    Item = "struct ExprList_item" @ 24 {
        fields {
            pub expr, expr_mut: Option<Expr> = "pExpr" @ 0;
            name, name_mut: Address = "zEName" @ 8;
            pub sort_flags, sort_flags_mut: u8 = "fg.sortFlags" @ 16;
            pub result_number, result_number_mut: u16 = "u.x.iOrderByCol" @ 20;
        }
        calls { pub is_named_by_its_text() -> bool = "it->fg.eEName==ENAME_SPAN"; }
    }

    /// A list of names, such as an insert's columns.
    IdList = "IdList" {
        fields {
            count: i32 = "nId" @ 0;
            items, items_mut: Inline = "a" @ 8;
        }
    }

    Id = "struct IdList_item" @ 8 {
        fields { pub name: Option<Text> = "zName" @ 0; }
    }

    Window = "Window" {
        fields {
            pub partition_by: ExprList = "pPartition" @ 16;
            pub order_by: ExprList = "pOrderBy" @ 24;
        }
    }

    /// A `SELECT`. A compound is known by its last arm.
    Select = "Select" {
        fields {
            pub op: u8 = "op" @ 0;
            pub flags: u32 = "selFlags" @ 4;
            pub results, results_mut: ExprList = "pEList" @ 24;
            from: Option<SourceList> = "pSrc" @ 32;
            pub group_by: ExprList = "pGroupBy" @ 48;
            pub order_by: ExprList = "pOrderBy" @ 64;
            pub prior: Option<Select> = "pPrior" @ 72;
            next: Option<Select> = "pNext" @ 80;
        }
    }

    /// The registers that a `SELECT` leaves a row in.
    Destination = "SelectDest" {
        fields {
            pub first_register: i32 = "iSdst" @ 12;
            pub registers: i32 = "nSdst" @ 16;
        }
    }

    SourceList = "SrcList" {
        fields {
            count: i32 = "nSrc" @ 0;
            items, items_mut: Inline = "a" @ 8;
        }
    }

    /// An item of a `FROM`.
    Source = "SrcItem" @ 80 {
        fields {
            pub name, name_mut: Option<Text> = "zName" @ 0;
            pub table: Option<Table> = "pSTab" @ 16;
            first_in_order, first_in_order_mut: Address = "twOrder" @ 24;
            as_subquery: Subquery = "u4.pSubq" @ 72;
        }
        calls { is_subquery() -> bool = "it->fg.isSubquery"; }
    }

    Subquery = "Subquery" {
        fields { select: Option<Select> = "pSelect" @ 0; }
    }

    /// Where the names in an expression are looked up.
    NameContext = "NameContext" {
        fields {
            pub parse: Parse = "pParse" @ 0;
            pub flags: i32 = "ncFlags" @ 40;
            pub select: Option<Select> = "pWinSelect" @ 48;
            pub goes_by_newest: bool = "twByNewest" @ 56;
        }
    }

    Walker = "Walker" @ 48 {
        fields {
            parse, parse_mut: Option<Parse> = "pParse" @ 0;
            on_expr, on_expr_mut: Address = "xExprCallback" @ 8;
            on_select, on_select_mut: Address = "xSelectCallback" @ 16;
        }
        calls {
            walk_expr(expr: Option<Expr>) -> i32 = "sqlite3WalkExpr(it, expr)";
            walk_select(select: Select) -> i32 = "sqlite3WalkSelect(it, select)";
        }
    }

    /// The planner's list of the terms that an `AND` or an `OR` joins.
    WhereClause = "WhereClause" {
        fields {
            pub plan: Plan = "pWInfo" @ 0;
            pub op: u8 = "op" @ 16;
            count: i32 = "nTerm" @ 20;
            first_term: Address = "a" @ 32;
        }
        calls { insert(expr: Expr, flags: u16) -> i32 = "whereClauseInsert(it, expr, flags)"; }
        unsafe_calls { analyze(from: SourceList, term: i32) = "exprAnalyze(from, it, term)"; }
    }

    WhereTerm = "WhereTerm" @ 56 | 64 {
        fields {
            pub expr: Expr = "pExpr" @ 0;
            pub flags: u16 = "wtFlags" @ 18;
            field_number: i32 = "u.x.iField" @ 36 | 44;
        }
    }

    Plan = "WhereInfo" {
        fields { pub parse: Parse = "pParse" @ 0; }
    }

    /// The names that an `ALTER TABLE` is going to replace.
    Renaming = "RenameCtx" {
        fields { pub table: Table = "pTab" @ 16; }
        calls {
            pub add(parse: Parse, expr: Expr) = "renameTokenFind(parse, it, expr)";
            pub add_listed(parse: Parse, list: Option<IdList>, name: Text) =
                "renameColumnIdlistNames(parse, it, list, name)";
        }
    }

    /// The compiler of one statement.
    Parse = "Parse" {
        fields {
            pub db: Db = "db" @ 0;
            pub vdbe: Vdbe = "pVdbe" @ 16;
            first_named: Address = "twNamed" @ 24;
            pub upsert: Option<Upsert> = "twUpsert" @ 48;
            pub replacement, replacement_mut: i32 = "twReplacement" @ 56;
            pub inherits_replace, inherits_replace_mut: bool = "twInheritsReplace" @ 60;
            pub errors: i32 = "nErr" @ 72 | 76;
            cursors, cursors_mut: i32 = "nTab" @ 76 | 80;
            registers, registers_mut: i32 = "nMem" @ 80 | 84;
            own_row, own_row_mut: i32 = "iSelfTab" @ 88 | 92;
            pub trigger_table: Option<Table> = "pTriggerTab" @ 168 | 176;
            constraint, constraint_mut: Inline = "u1.cr.constraintName" @ 264 | 272;
        }
        calls {
            pub is_in_returning() -> bool = "it->bReturning";
            pub trigger_name() -> Option<Text> = "(char*)it->zAuthContext";
            pub is_renaming() -> bool = "it->eParseMode>=PARSE_MODE_RENAME";
            pub new_label() -> i32 = "sqlite3VdbeMakeLabel(it)";
            pub may_write_many_rows() = "sqlite3MultiWrite(it)";
            pub code(expr: Option<Expr>, target: i32) = "sqlite3ExprCodeCopy(it, expr, target)";
            pub code_jump_unless(condition: Expr, to: i32) =
                "sqlite3ExprIfFalseDup(it, condition, to, SQLITE_JUMPIFNULL)";
            pub code_generated(table: Table, column: Column, target: i32) =
                "sqlite3ExprCodeGeneratedColumn(it, table, column, target)";
            pub code_all_generated(table: Table, columns: i32) =
                "sqlite3ComputeGeneratedColumns(it, columns, table)";
            pub open_to_read(table: Table, cursor: i32) =
                "sqlite3OpenTable(it, cursor, sqlite3SchemaToIndex(it->db, table->pSchema), table, OP_OpenRead)";
            pub code_trigger(trigger: Trigger, table: Table, rows: i32, on_error: u8, if_ignored: i32) =
                "sqlite3CodeRowTriggerDirect(it, trigger, table, rows, on_error, if_ignored)";
            pub code_unique_failure(index: Index) = "sqlite3UniqueConstraint(it, OE_Abort, index)";
            report(text: Text) = r#"sqlite3ErrorMsg(it, "%s", text)"#;
            print(text: Text) -> Address = r#"sqlite3MPrintf(it->db, "%s", text)"#;
            collation(name: Text) -> Address = "sqlite3LocateCollSeq(it, name)";
        }
        unsafe_calls {
            halt(code: i32, text: Address) =
                "sqlite3HaltConstraint(it, code, OE_Abort, text, P4_DYNAMIC, 0)";
            join(op: u8, left: Option<Expr>, right: Option<Expr>) -> Option<Expr> =
                "sqlite3PExpr(it, op, left, right)";
            delete_later(expr: Option<Expr>) -> i32 = "sqlite3ExprDeferredDelete(it, expr)";
            clean_up_later(cleanup: Address, memory: Address) -> bool =
                "sqlite3ParserAddCleanup(it, cleanup, memory)";
            free_later(memory: Address) -> bool = "sqlite3ParserAddCleanup(it, sqlite3DbFree, memory)";
        }
    }

    /// A program for SQLite's virtual machine, which is what a prepared statement is.
    Vdbe = "Vdbe" @ 312 | 328 {
        fields {
            first_op: Address = "aOp" @ 136;
            pub next_address: i32 = "nOp" @ 144;
            first_register: Address = "aMem" @ 104;
            register_count: i32 = "nMem" @ 36;
            first_argument: Address = "aVar" @ 128;
            argument_count: i16 = "nVar" @ 32;
            cursors: Address = "apCsr" @ 120;
            first_result: Address = "pResultRow" @ 160;
            result_count: u16 = "nResColumn" @ 192 | 204;
            first_trigger: Option<SubProgram> = "pProgram" @ 296 | 312;
        }
        calls {
            pub jump_here(from: i32) = "sqlite3VdbeJumpHere(it, from)";
            pub place_label(label: i32) = "sqlite3VdbeResolveLabel(it, label)";
            pub set_p5(flags: u16) = "sqlite3VdbeChangeP5(it, flags)";
            pub load_integer(value: i64, target: i32) = "sqlite3VdbeAddInt64(it, target, value)";
            pub apply_affinities(table: Table, columns: i32) =
                "sqlite3TableAffinity(it, table, columns)";
            pub read_column(table: Table, cursor: i32, column: i32, target: i32) =
                "sqlite3ExprCodeGetColumnOfTable(it, table, cursor, column, target)";
            add_3(op: u8, p1: i32, p2: i32, p3: i32) -> i32 = "sqlite3VdbeAddOp3(it, op, p1, p2, p3)";
            add_4(op: u8, p1: i32, p2: i32, p3: i32, p4: i32) -> i32 =
                "sqlite3VdbeAddOp4Int(it, op, p1, p2, p3, p4)";
        }
        unsafe_calls {
            add_collated(op: u8, p1: i32, p2: i32, p3: i32, collation: Address) =
                "sqlite3VdbeAddOp4(it, op, p1, p2, p3, collation, P4_COLLSEQ)";
        }
    }

    /// A trigger's program.
    SubProgram = "SubProgram" {
        fields {
            first_op: Address = "aOp" @ 0;
            count: i32 = "nOp" @ 8;
            next: Option<SubProgram> = "pNext" @ 40;
        }
    }

    Instruction = "VdbeOp" @ 24 | 32 {
        fields { pub p4_kind: i8 = "p4type" @ 1; }
    }

    /// A call of an SQL function.
    Call = "sqlite3_context" {
        fields {
            count: u16 = "argc" @ 42;
            values, values_mut: Inline = "argv" @ 48;
        }
    }

    Value = "Mem" @ 56 | 72 {
        fields {
            as_integer, as_integer_mut: i64 = "u.i" @ 0;
            as_real, as_real_mut: f64 = "u.r" @ 0;
            start, start_mut: Address = "z" @ 8;
            length: i32 = "n" @ 16;
            pub flags, flags_mut: u16 = "flags" @ 20;
            encoding, encoding_mut: u8 = "enc" @ 22;
            pub db: Option<Db> = "db" @ 24;
        }
        calls {
            pub apply_affinity(affinity: u8, encoding: u8) = "applyAffinity(it, affinity, encoding)";
        }
        unsafe_calls {
            parse_number() = "applyNumericAffinity(it, 1)";
            spell_number(room: Address, bytes: i32) = "vdbeMemRenderNum(bytes, room, it)";
            decode(bytes: Address, kind: u32) = "sqlite3VdbeSerialGet(bytes, kind, it)";
            compare(other: Value, collation: Address) -> i32 =
                "sqlite3MemCompare(it, other, collation)";
            free() = "sqlite3ValueFree(it)";
        }
    }

    /// How the fields of a b-tree's or a sorter's keys are compared.
    KeyInfo = "KeyInfo" {
        fields {
            encoding: u8 = "enc" @ 4;
            count: u16 = "nAllField" @ 8;
            db: Option<Db> = "db" @ 16;
            first_flags: Address = "aSortFlags" @ 24;
            collations, collations_mut: Inline = "aColl" @ 32;
        }
    }

    /// The key that a seek looks for.
    Probe = "UnpackedRecord" {
        fields {
            key: KeyInfo = "pKeyInfo" @ 0;
            first_value: Address = "aMem" @ 8;
            count: u16 = "nField" @ 28;
            pub order_if_equal: i8 = "default_rc" @ 30;
            error, error_mut: u8 = "errCode" @ 31;
            pub has_met_equal, has_met_equal_mut: bool = "eqSeen" @ 34;
        }
        calls { log_corruption() -> u8 = "SQLITE_CORRUPT_BKPT"; }
    }

    /// The bytes of a stored row or key.
    Record = "u8" {
        unsafe_calls { read_varint(value: Field<u32>) -> u8 = "sqlite3GetVarint32(it, value)"; }
    }
}

constants! {
    // Tokens, which are also the operators of expressions.
    u8 {
        TK_AGG_COLUMN = 170, TK_AGG_FUNCTION = 169, TK_ALL = 136, TK_AND = 44,
        TK_BETWEEN = 49, TK_BITAND = 103, TK_BITNOT = 115, TK_BITOR = 104, TK_BLOB = 155,
        TK_CASE = 158, TK_CAST = 36, TK_COLLATE = 114, TK_COLUMN = 168, TK_COMMENT = 185,
        TK_EQ = 54, TK_FLOAT = 154, TK_FUNCTION = 172, TK_GE = 58, TK_GT = 55, TK_ID = 60,
        TK_IF_NULL_ROW = 179, TK_ILLEGAL = 186, TK_IN = 50, TK_INTEGER = 156, TK_IS = 45,
        TK_ISNOT = 46, TK_ISNULL = 51, TK_LE = 56, TK_LSHIFT = 105, TK_LT = 57,
        TK_MINUS = 108, TK_NE = 53, TK_NULL = 122, TK_OR = 43, TK_ORDER = 146, TK_PLUS = 107,
        TK_QNUMBER = 183, TK_REGISTER = 176, TK_REM = 111, TK_RSHIFT = 106, TK_SELECT = 139,
        TK_SLASH = 110, TK_SPACE = 184, TK_STAR = 109, TK_STRING = 118, TK_TRIGGER = 78,
        TK_DELETE = 129, TK_UMINUS = 174, TK_UPDATE = 130, TK_UPLUS = 173, TK_VECTOR = 177,
    }
    // Instructions.
    u8 {
        OP_AddImm = 87, OP_BitAnd = 103, OP_BitOr = 104, OP_Cast = 89, OP_Close = 123, OP_Column = 95,
        OP_Copy = 81, OP_Eq = 54, OP_FkIfZero = 50, OP_GetSubtype = 185, OP_Goto = 9,
        OP_IdxGT = 41, OP_IdxRowid = 144, OP_If = 16, OP_IfNot = 17, OP_IfPos = 60,
        OP_Insert = 129, OP_Integer = 72, OP_IsNull = 51, OP_MakeRecord = 98, OP_Ne = 53,
        OP_Next = 39, OP_NoConflict = 26, OP_NotExists = 30, OP_NotFound = 27,
        OP_NotNull = 52, OP_OpenEphemeral = 119, OP_Rewind = 35, OP_RowSetAdd = 160,
        OP_RowSetRead = 47, OP_RowSetTest = 48, OP_Rowid = 136, OP_SeekGE = 23,
        OP_SetSubtype = 186, OP_ShiftLeft = 105, OP_ShiftRight = 106,
    }
    // What to do about a conflict.
    u8 {
        OE_Abort = 2, OE_Default = 11, OE_Fail = 3, OE_Ignore = 4, OE_None = 0, OE_Replace = 5,
        OE_Update = 6,
    }
    // Affinities.
    u8 {
        SQLITE_AFF_BLOB = 65, SQLITE_AFF_FLEXNUM = 70, SQLITE_AFF_INTEGER = 68,
        SQLITE_AFF_NUMERIC = 67, SQLITE_AFF_REAL = 69, SQLITE_AFF_TEXT = 66,
    }
    // The sort flags of a key's field.
    u8 {
        KEYINFO_ORDER_BIGNULL = 2, KEYINFO_ORDER_DESC = 1, TW_KEY_AS_NUMBER = 4,
        TW_KEY_AS_TEXT = 8, TW_KEY_CONVERTS = 16,
    }
    // Kinds of table.
    u8 {
        TABTYP_NORM = 0, TABTYP_VIEW = 2, TABTYP_VTAB = 1,
    }
    // Flags of columns, values, terms and comparisons.
    u16 {
        COLFLAG_GENERATED = 96, COLFLAG_HIDDEN = 2, COLFLAG_NOTAVAIL = 128,
        COLFLAG_STORED = 64, COLFLAG_VIRTUAL = 32, MEM_Blob = 16, MEM_Int = 4,
        MEM_IntReal = 32, MEM_Null = 1, MEM_Real = 8, MEM_Str = 2, MEM_Term = 512,
        MEM_TypeMask = 3519, MEM_Zero = 1024, SQLITE_JUMPIFNULL = 16, SQLITE_NOTNULL = 144,
        SQLITE_NULLEQ = 128, TERM_VIRTUAL = 2,
    }
    // Flags of expressions, queries, tables, functions and connections.
    u32 {
        DBFLAG_SchemaChange = 1, EP_Distinct = 4, EP_InnerON = 2, EP_IntValue = 2048,
        EP_OuterON = 1, EP_WinFunc = 16777216, EP_xIsSelect = 4096, SF_Converted = 65536,
        SF_Distinct = 1, SF_Recursive = 8192, SQLITE_FUNC_CASE = 8, SQLITE_FUNC_LIKE = 4,
        SQLITE_SUBTYPE = 1048576, TF_Ephemeral = 16384, TF_HasGenerated = 96,
        TF_HasStat1 = 16, TF_WithoutRowid = 128,
    }
    u64 {
        SQLITE_IgnoreChecks = 512, SQLITE_RecTriggers = 8192,
    }
    // Others.
    i8 {
        P4_TABLEREF = -15, P4_VTAB = -12,
    }
    usize {
        MEMCELLSIZE = 24,
    }
    i32 {
        BTREE_BLOBKEY = 2, BTREE_INTKEY = 1, JSON_SUBTYPE = 74, NC_NoSelect = 524288,
        NC_SelfRef = 46, SQLITE_BloomFilter = 20, WRC_Abort = 2, WRC_Continue = 0,
        XN_EXPR = -2, XN_ROWID = -1,
    }
}
