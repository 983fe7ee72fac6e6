/* SQLite's own reading of text, for src/text.rs, so that there is no second one to differ. */

/* The length of the token at z. Its kind is numbered as in src/text.rs. */
i64 tidewater_token(const unsigned char *z, unsigned char *pKind){
  int eType;
  i64 n = sqlite3GetToken(z, &eType);
  switch( eType ){
    case TK_SPACE: case TK_COMMENT: *pKind = 0; break;
    case TK_ID: *pKind = 1; break;
    case TK_BLOB: case TK_FLOAT: case TK_INTEGER: case TK_QNUMBER: case TK_NULL: case TK_STRING:
      *pKind = 2; break;
    case TK_ILLEGAL: *pKind = 3; break;
    default: *pKind = 4;
  }
  return n;
}

int tidewater_is_on(const char *z){
  return sqlite3GetBoolean(z, 0);
}
