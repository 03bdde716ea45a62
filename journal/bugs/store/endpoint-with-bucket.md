# An endpoint with the bucket's name made a node retry for ever

**Found by** a model that tried scenarios from other systems' public bug reports.

**Symptom.** With `--endpoint URL/BUCKET`, a node on MinIO kept logging "not an S3 response".

**Cause.** The client appends the bucket's name to the path. MinIO read the second name as a key, and answered a listing with `NoSuchKey`,
which the decoder rightly distrusts and so retries.

**Options.** Removing the name from the path would guess, and with `URL/BUCKET/PREFIX` a wrong guess starts an empty fleet. Refusing every path
would break gateways. Making that `NoSuchKey` final would let one wrong page of a gateway stop a node, and would come only after the start-up
probe has written under the wrong key. So a path with the bucket's name as a segment is refused before the first request. A name in the host
cannot be refused, as `shop.example.com` may well serve a bucket `shop`; there, the logged error now points at `--endpoint`.

**Test.** `AddressingTest.rejectsEndpointWhosePathContainsBucketName` and `S3ObjectStoreTest.namesEndpointIfServerReadsListingAsObjectRequest`.
