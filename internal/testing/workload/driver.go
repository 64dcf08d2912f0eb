package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// Driver generates the calls of a workload for a caller that owns the clock, such as a simulation.
// It starts no goroutine, and its calls depend only on its random number generator and on the results.
type Driver struct {
	options   Options
	client    AsyncClient
	random    *rand.Rand
	history   *history
	generator *generator
}

// NewDriver returns a Driver for options.Workload and options.AccountCount.
func NewDriver(client AsyncClient, options Options, random *rand.Rand) (*Driver, error) {
	options.EvidenceSampleSize = readChunkSize
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.getMix().isApp {
		return nil, fmt.Errorf("workload=%q needs initial entries, which BuildPreparation does not have", options.Workload)
	}
	return &Driver{options: options, client: client, random: random, history: newHistory(options)}, nil
}

// BuildPreparation returns the requests that must succeed, openings first, before the first run.
func (d *Driver) BuildPreparation() ([]*kaldenv1.OpenAccountRequest, []*kaldenv1.TransferRequest) {
	accounts := d.history.accounts
	drawRequestKey := func() string { return strconv.FormatUint(d.random.Uint64(), 16) }
	return accounts.buildOpenings(listIndexes(0, accounts.getSourceIndex()+1)), accounts.buildFundings(listIndexes(0, accounts.getSourceIndex()), drawRequestKey)
}

// BeginRun starts a measurement. getElapsedTime returns the time since this call.
func (d *Driver) BeginRun(load Load, getElapsedTime func() time.Duration) {
	d.generator = newGenerator(&run{
		client: d.client, mix: d.options.getMix(), accounts: d.history.accounts, history: d.history, load: load,
		getElapsedTime: getElapsedTime, anyCommits: newActivityMap(load.Duration), merchantCommits: newActivityMap(load.Duration),
	}, d.random)
}

// SendCalls sends the transfer that was due at scheduled, and its reads.
func (d *Driver) SendCalls(scheduled time.Duration) { d.generator.sendCalls(scheduled) }

// BuildReport describes the results of the run so far. It also returns an error if one was wrong.
func (d *Driver) BuildReport() (*Report, error) {
	report := d.generator.buildReport(&d.generator.statistics, resourceUsage{}, resourceUsage{})
	report.Workload, report.AccountCount = d.options.Workload, d.options.AccountCount
	if d.history.violationCount > 0 {
		return report, fmt.Errorf("%d results are wrong; the first: %s", d.history.violationCount, d.history.violations[0])
	}
	return report, nil
}
