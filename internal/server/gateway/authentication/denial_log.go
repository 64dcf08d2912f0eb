package authentication

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Each credential, and all unauthenticated clients together, get denialBurstCount lines at once and then one per
// denialInterval. summaryDelay after a suppressed denial, one line counts all that were suppressed since.
const (
	denialBurstCount = 10
	denialInterval   = time.Second
	summaryDelay     = 10 * time.Second
)

// DenialLog logs denied calls at a bounded rate. The denials of one credential never suppress those of another.
// It is safe for concurrent use.
type DenialLog struct {
	logger *slog.Logger

	mutex sync.Mutex
	// sources has an entry for each credential name that has been denied, and the empty name for unauthenticated calls.
	sources map[string]*denialSource
}

type denialSource struct {
	limiter         *rate.Limiter
	suppressedCount int
}

// NewDenialLog returns a DenialLog that writes to logger.
func NewDenialLog(logger *slog.Logger) *DenialLog {
	return &DenialLog{logger: logger, sources: map[string]*denialSource{}}
}

// LogDenial logs or counts a denied call of credentialName. It calls listAttributes only for a line that it writes.
func (l *DenialLog) LogDenial(credentialName string, listAttributes func() []any) {
	if l.admitLine(credentialName) {
		l.logger.Warn("denied a call", append([]any{"credential", credentialName}, listAttributes()...)...)
	}
}

func (l *DenialLog) admitLine(credentialName string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source := l.sources[credentialName]
	if source == nil {
		source = &denialSource{limiter: rate.NewLimiter(rate.Every(denialInterval), denialBurstCount)}
		l.sources[credentialName] = source
	}
	if source.limiter.Allow() {
		return true
	}
	if source.suppressedCount++; source.suppressedCount == 1 {
		time.AfterFunc(summaryDelay, func() { l.logSummary(credentialName, source) })
	}
	return false
}

func (l *DenialLog) logSummary(credentialName string, source *denialSource) {
	l.mutex.Lock()
	suppressedCount := source.suppressedCount
	source.suppressedCount = 0
	l.mutex.Unlock()
	l.logger.Warn("denied further calls", "credential", credentialName, "suppressed_count", suppressedCount)
}
