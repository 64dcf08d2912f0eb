# A checkpoint of detached witnesses was served as cosigned

**Found by** the independent outage test, a model.

**How it showed.** After `witness detach` and a report of other witnesses that had not cosigned, `cosigned=true` returned the old witnesses' checkpoint.

**Cause.** The gateway's copy only ever advanced by timestamp. Without a detach, the stored checkpoint outlived a change of the witnesses too.

**Fix.** The copy is that of the latest read. A report with another set of witnesses replaces the stored checkpoint.

**Test.** `TestCheckpointOfFormerWitnessesIsNotServed`.

**Cost.** After a change of the witnesses, cosigned calls wait for the new quorum.
