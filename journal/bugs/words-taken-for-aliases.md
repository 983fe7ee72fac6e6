# A quoted text, or ISNULL, was taken for an alias

Found by the tester of clients. Nothing stored was wrong.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A text that went on in the next line lost its second part | The parser takes a quoted text for an alias | Two in a row are refused | `wrong_text_continued_on_the_next_line_is_cut_short` |
| In a query of the catalogs, `c ISNULL` gave `c`. With an alias, DataFusion's own `information_schema` answered | That parser lacks the operator, and a query that it couldn't read counted as the app's | The parser is given the operator, and a query that it can't read is refused | `wrong_catalog_query_with_isnull_gets_other_answers` |

The first fix refused any query of the catalogs with the word `ISNULL`. The tester of the fixes of clients and SQL found that this stopped
`AS isnull` too, at times with a false cause (`stop_catalog_query_with_isnull_is_refused`).
