SELECT json_valid(x'495c787a7a', 8), json_valid(x'285c00', 8), json_valid(x'495c783431', 8);
SELECT json(x'495c787a7a');
-- 0|0|1
-- error: malformed JSON
