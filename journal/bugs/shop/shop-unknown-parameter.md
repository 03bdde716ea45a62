# The shop refused every other URL parameter

**Found by** a model's independent test of release 0.4.0 in Chromium.

**Symptom.** With `?utm_source=x`, the page had no products and showed a usage message.

**Cause.** `ShopServer` matched the whole query string against `user=NAME`.

**Fix.** It decodes the query and reads only `user`. The page also shows its cart's id, and the tutorial names the page's cells.

**Test.** `ShopPageIT.keepsLayoutAndFocusOnSmallScreenWithUnknownParameter`.

**Cost.** None.
