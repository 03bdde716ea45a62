# SSO profiles did not load

**Found by** a model that tried scenarios from other systems' public bug reports.

**Symptom.** `doctor` exited with 1 for an IAM Identity Center profile, although the manual promised the SDK's credential chain.

**Cause.** The SDK loads some providers by reflection from optional modules, and only `sts` was packaged.

**Fix.** The jar also has `sso`, `ssooidc` and `signin`, the module for the profiles of `aws login`. Nothing loads them for other credentials.

**Test.** `StoreAccessIT.signsWithCredentialsOfSsoProfile` runs the packaged jar against a mock of the portal. Neither a token's renewal nor
a profile of `aws login` has been run.
