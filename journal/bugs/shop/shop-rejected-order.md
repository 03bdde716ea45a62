# A rejected order emptied the cart

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** All stock starts at 0, so a newcomer's first checkout was rejected. The cart was then empty, and the message was a code that named no product.

**Cause.** `Cart.placeOrder` moves the lines to the order, and nothing moved them back.

**Fix.** The page checks out with the new command `submitCart`. It stores the items with their notes in the value `submission`, and the commit that rejects
the order adds them to the cart again. The page names the products that were short.

**Rejected.** Changing `placeOrder` would change what the benchmarks and the tutorial measure and print. Letting the page add the items again loses them in a
reload, and doubles them with two tabs.

**Test.** `ExamplesTest.returnsItemsOfRejectedSubmissionToCart` and `ShopPageIT.keepsItemsOfRejectedOrderInCart`.

**Cost.** A rejected `placeOrder` reads one absent value. `submitCart` writes the items once more.
