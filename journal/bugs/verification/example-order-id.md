# A long order id blocked an example cart

**Found by** an independent model tester of clients and application code.

**How it showed.** `startCheckout` with an `orderId` of just under 256 KiB answered 200. That order and later orders of the SKU stayed
`PENDING`, and `deleteCart` got 409.

**Cause.** The reservation fitted in a message, but the inventory's reply, which adds the SKU, did not. Its handler threw at every retry.

**Fix.** `startCheckout` answers 400 to an `orderId` of over 1,024 characters. The check is not in the record's constructor, so
`getOrder` still reads an existing order with a longer id. A cart that is already blocked stays so.

**Test.** `ExamplesTest.refusesOrderIdThatDoesNotFitInReplyOfInventory` fails without it.

**Cost.** Ids between 1,024 characters and that size, which used to work, are refused.
