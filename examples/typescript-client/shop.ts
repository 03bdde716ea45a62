// Calls the example cell types through types generated from /v1/openapi.json.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { paths } from "./schema.js";

const client = createClient<paths>({ baseUrl: process.argv[2] });
const sku = `thé/${crypto.randomUUID()}`;
const cart = { path: { id: `alice ${crypto.randomUUID()}` } };
const inventory = { path: { id: sku } };

async function waitUntil(description: string, condition: () => Promise<boolean>) {
  const deadline = Date.now() + 30_000;
  while (!(await condition())) {
    assert(Date.now() < deadline, `Timeout while waiting until ${description}`);
    await setTimeout(50);
  }
}

for (let attempt = 0; attempt < 2; attempt++) {
  const { data, response } = await client.POST("/v1/cells/inventory/{id}/addStock", {
    params: { ...inventory, header: { "Idempotency-Key": "delivery-1" } },
    body: { quantity: 5 },
  });
  assert.equal(data?.available, 5);
  assert.equal(response.headers.get("Cell-Version"), "1");
}

const rejected = await client.POST("/v1/cells/inventory/{id}/reserveStock", {
  params: inventory,
  body: { quantity: 6 },
});
assert.equal(rejected.error?.code, "insufficient_stock");

const invalid = await client.POST("/v1/cells/cart/{id}/addItem", {
  params: cart,
  // @ts-expect-error The generated type requires quantity, as the cell does.
  body: { sku },
});
assert.equal(invalid.error?.code, "invalid_argument");

await client.POST("/v1/cells/cart/{id}/addItem", { params: cart, body: { sku, quantity: 2 } });
await client.POST("/v1/cells/cart/{id}/startCheckout", { params: cart, body: { orderId: "a&b" } });
await waitUntil("the order is confirmed", async () => {
  const { data } = await client.GET("/v1/cells/cart/{id}/getOrder", {
    params: { ...cart, query: { orderId: "a&b" } },
  });
  return data?.status === "CONFIRMED";
});
const stock = await client.GET("/v1/cells/inventory/{id}/getStock", { params: inventory });
assert.equal(stock.data?.available, 3);

await client.POST("/v1/cells/cart/{id}/setExpiry", { params: cart, body: { seconds: 1 } });
await waitUntil("the cart has expired", async () => {
  const { data } = await client.GET("/v1/cells/cart/{id}/listOrders", { params: cart });
  return data?.orders.length === 0;
});
const deletion = await client.POST("/v1/cells/cart/{id}/deleteCart", { params: cart });
assert.deepEqual(deletion.data, {});

console.log("The generated client passed all checks");
