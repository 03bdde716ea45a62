-- All carts of the merchant m7, whose cells have ids such as m7:alice.
SELECT id AS cart, key AS sku, (value->'quantity')::bigint AS quantity
FROM cell_entries
WHERE type = 'cart' AND id LIKE 'm7:%' AND state = 'lines'
ORDER BY cart, sku;

-- The products with stock under 5.
SELECT id AS product, value::bigint AS available
FROM cell_entries
WHERE type = 'inventory' AND state = 'available' AND value < '5'
ORDER BY product;
