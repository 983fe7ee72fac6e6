CREATE VIRTUAL TABLE r USING rtree(id, x0, x1, +--
a, +b, +c, +d, +e, +f, +g, +h, +i, +j, +k, +l, +m, +n, +o, +p, +q, +"
z);");
INSERT INTO r VALUES (1, 2, 3, 4);
SELECT * FROM r;
SELECT coalesce(a1, a2, a3, a4, a5, a6, a7, a8) FROM r_rowid;
-- 1|2.0|3.0|4
-- NULL
