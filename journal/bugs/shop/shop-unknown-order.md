# The shop did not say what became of an order

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** After a reload during a checkout, the cart was empty without a message. After 30 s of a failing provider, the outcome stayed "unknown" although the order
was confirmed later. "The order is confirmed." stayed under the next, unpaid cart, and a double click showed "The cart has no items" during the payment.

**Cause.** The page knew an order only from the reply to its command, never cleared that text, and left the button enabled.

**Fix.** The query `getSummary` returns the items and the latest submitted order, and the page renders only that, in a box that lists the order's lines. The cell refuses a second
submission while one is pending, and the button is disabled. Commands use `keepalive`, so a reload does not cancel them. Until the summary has a submitted order,
`sessionStorage` makes the page say so instead of showing the previous one. Reloads 0, 50 and 300 ms after the click each showed the confirmed order.

**Rejected.** An order id that only the browser stores leaves other tabs without the order, and `getOrder` needs a fifth stream. Sending the checkout again after a
reload could buy a cart that has changed since.

**Test.** `ShopPageIT.showsOrderAfterReloadDuringCheckout`.

**Cost.** A customer cannot check out again while the provider is failing for the previous order.
