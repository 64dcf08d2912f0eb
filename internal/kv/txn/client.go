package txn

import (
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/oracle"
)

// Client combines the parts that run on one loop and sender. Code that needs only one part takes that part.
// The Coordinator depends on the Reader, both on the OutcomeCache, and all on the Session.
type Client struct {
	*Session
	*Coordinator
	*Reader
	*OutcomeCache
	*RowStore
	// background is the result of GetBackgroundClient, or nil.
	background *Client
}

// Coordinator runs transactions and cancellations.
type Coordinator struct {
	*Session
	reader   *Reader
	outcomes *OutcomeCache
	starts   *startPool
	unsigned []*attempt
	// writes is the buffer of attempt.requestTimestamp.
	writes         []oracle.Write
	triggerSigning func()
	// unconfirmedCommits has the commits of forwardReplacedCommit that await a retry.
	unconfirmedCommits commitRetryQueue
}

// Reader reads snapshots, request rows, cells and evidence from the hot ranges and the archive.
type Reader struct {
	*Session
	outcomes     *OutcomeCache
	busyAccounts busyAccounts
	recordWindow recordLimiter
}

// OutcomeCache remembers the newest outcomes and reads for a range recovery.
type OutcomeCache struct {
	*Session
	recentRecords recentRecords
}

// RowStore reads and writes the rows that no transaction changes: journals, derived rows and the search index.
type RowStore struct{ *Session }

// NewClient returns a Client.
func NewClient(options Options) *Client {
	options.TailCount, options.archiveState = max(options.TailCount, 1), cmp.Or(options.archiveState, new(archiveKnowledge))
	session := &Session{options: options}
	outcomes := &OutcomeCache{Session: session, recentRecords: newRecentRecords()}
	reader := &Reader{Session: session, outcomes: outcomes, recordWindow: &recordWindow{loop: options.Loop, timing: options.Timing}}
	coordinator := &Coordinator{Session: session, reader: reader, outcomes: outcomes, starts: newStartPool(&session.options)}
	coordinator.triggerSigning = eventloop.NewTrigger(options.Loop, coordinator.startSigning)
	client := &Client{Session: session, Coordinator: coordinator, Reader: reader, OutcomeCache: outcomes, RowStore: &RowStore{session}}
	session.verifyTailCount = func(deadline time.Duration, done func(error)) {
		session.options.VerifyTailCount(client, deadline, done)
	}
	return client
}
