"""The manual's conversion of pounds to cents."""

TABLES = "CREATE TABLE quotes(id INTEGER PRIMARY KEY, price INTEGER, customer); CREATE TABLE customers(id INTEGER PRIMARY KEY); CREATE TABLE log(what);"
COPY = "ALTER TABLE quotes ADD COLUMN cents INTEGER; UPDATE quotes SET cents = price * 100;"
TRIGGERS = """CREATE TRIGGER cents_added AFTER INSERT ON quotes WHEN new.cents IS NULL
BEGIN UPDATE quotes SET cents = new.price * 100 WHERE id = new.id; END;
CREATE TRIGGER cents_changed AFTER UPDATE OF price ON quotes WHEN new.price IS NOT new.cents / 100
BEGIN UPDATE quotes SET cents = new.price * 100 WHERE id = new.id; END;
CREATE TRIGGER price_added AFTER INSERT ON quotes WHEN new.price IS NULL
BEGIN UPDATE quotes SET price = new.cents / 100 WHERE id = new.id; END;
CREATE TRIGGER price_changed AFTER UPDATE OF cents ON quotes WHEN new.price IS NOT new.cents / 100
BEGIN UPDATE quotes SET price = new.cents / 100 WHERE id = new.id; END;"""
UNTRIGGER = "DROP TRIGGER cents_added; DROP TRIGGER cents_changed; DROP TRIGGER price_added; DROP TRIGGER price_changed;"
CONTRACT = UNTRIGGER + "ALTER TABLE quotes DROP COLUMN price;"
