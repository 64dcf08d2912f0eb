package txn

import (
	"os"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// detailsPrototype is empty for details at commit, "later" or "none".
var detailsPrototype = os.Getenv("KALDEN_DETAILS_PROTOTYPE")

// sealingLag stands for the time until a record can be read from the sealed log. The prototype omits that read.
const sealingLag = 200 * time.Millisecond

func (t *Transaction) attachDetailsLater(result Result) {
	if detailsPrototype != "later" || result.Outcome != OutcomeCommitted || result.IsReplayed {
		return
	}
	client, adds := t.client, t.Adds
	loop := client.options.Loop
	loop.After(sealingLag-loop.Now()%(sealingLag/10), func() {
		for _, add := range adds {
			key := keyspace.AppendDescending(keyspace.AppendAccountKey(nil, add.AccountID), result.Timestamp)
			client.sendOperation(protocol.KindWrite, loop.Now()+5*time.Second, key, mvcc.AppendAttachDetails(nil, key, add.Details), func(reply) {})
		}
	})
}
