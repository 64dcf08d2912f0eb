# The history checker did not check searches or external IDs

**Found by** the review of the tests, a model.

**How it showed.** It did not show in a run. The checker made no search, and its hash of a statement's entry omitted `external_id`. The separate model of the search tests had only accounts without a class, so each expected row of a trial balance had equal debits and credits, and swapped sides would have passed.

**Fix.** The checker's traffic makes all five searches in every seed of `TestSeeds`, and three in `kalden chaos`, whose accounts and transfers have no owner or external ID. The rule `searches` compares each page and its timestamp with the serial execution.
Two of seven accounts have a class, holds have external IDs, and the hash of an entry covers them.

**A wrong guess.** The first version required the gateway's core to end a search by its deadline, and failed 7 of 40 seeds. Searches share their reads of the index's head, and the handler, not the core, answers at the deadline. The simulated client now does the same.

**Tests.** Five forged histories in `TestForgedHistoriesFail`, and the seven mutations of `mutations/searches.go`. The first seed detected each of them. The new rule found no wrong answer in 2,637 pages of 60 seeds.

**Cost.** Each seed's run has changed. A saved history has version 5.
