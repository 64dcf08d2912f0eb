# A sealer that kept falling behind was never replaced

**Found by** the independent core test, a model.

**How it showed.** With the sealing gateway starved of CPU at 25,000 transfers/s, the lag grew past 9 s, and every receipt call on the healthy gateway failed.

**Cause.** A standby took over only if the head stopped advancing, and waited longer as the lag grew.

**Fix.** It also tries once the lag exceeds 3.75 s, has grown by half under that sealer, and still grows. The slow sealer need not notice anything. A fixed threshold would make equally overloaded gateways interrupt each other without end. A first version kept trying while the condition held, and failed the test in which all gateways are slow; a standby now tries once per growth by half.

**Test.** `TestStandbyReplacesASealerThatKeepsFallingBehind`.

**Cost.** Under an overload that no sealer can follow, one interrupted round each time the lag grows by half.
