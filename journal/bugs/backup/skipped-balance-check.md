# Two ways skipped the check for messages that cross a restore's selection

**Found by** an independent model tester of that check, before its release (`takeover_skips_balance_check`, `old_owner_skips_balance_check`).

**How it showed.** A restore of one account exited with 0, and 200 cents became 260. It had either taken over an interrupted restore from a newer backup, or the account's owner ran 0.4.0.

**Cause.** A takeover skipped the check, because replaced cells no longer have their former balances, and assumed that the earlier run had used the same backup. An owner of 0.4.0 reports no balance, and an unknown sum counted as a pass.

**Fix.** The write that begins the replacements stores the sum in `restore`, and a takeover checks its own backup against that. An unknown sum is a refusal.

**Tests.** `RestoreRunTest.checksBalanceOfOtherBackupWhenItTakesOverInterruptedRun` and `refusesSomeCellsIfTheirOwnerReportsNoBalance`.

**Cost.** While an owner runs 0.4.0, a restore of only some cells needs `--allow-external-effects`.
