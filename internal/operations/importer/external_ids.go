package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/versions"
)

const externalIDRemedy = "remove this row or, if it is not a copy, set --allow-repeated-external-ids"

// checkClusterVersion waits until every gateway stores external IDs. An older gateway would commit the transfers without them.
func (i *importer) checkClusterVersion(ctx context.Context) error {
	if i.externalIDLine == 0 {
		return nil
	}
	return i.retryCall(ctx, func(ctx context.Context) error {
		i.OnProgress("checking the cluster version", 0, 1)
		cluster, err := i.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		if err == nil && cluster.ClusterVersion < uint32(versions.Extensions) {
			return status.Errorf(codes.Unavailable, "line %d has an external_id, which needs cluster_version=%d, but the cluster has %d; finish the upgrade, and run the command again",
				i.externalIDLine, versions.Extensions, cluster.ClusterVersion)
		}
		return err
	})
}

// normalizeExternalID returns "" for an ID that identifies no payment. NOTPROVIDED is the placeholder of ISO 20022.
func normalizeExternalID(externalID string) string {
	if externalID == "" || strings.EqualFold(externalID, "NOTPROVIDED") || ambiguousIDPattern.MatchString(externalID) {
		return ""
	}
	return normalizeText(externalID)
}

// indexExternalID adds a key for each posting of a transfer with an external ID. Only different IDs in one export tell two with the same key apart.
func (i *importer) indexExternalID(index *duplicateIndex, next record) error {
	externalID := normalizeExternalID(next.transfer.ExternalId)
	if externalID == "" || i.AllowRepeatedExternalIDs {
		return nil
	}
	group := -next.line
	if next.hasUsableID() && !i.AllowRepeatedIDs {
		group = next.computeExportGroup()
	}
	for _, posting := range next.transfer.Postings {
		content := convertTransfer(&kaldenv1.ImportedTransfer{Postings: []*kaldenv1.Posting{posting}, Reference: externalID}).AppendBody(make([]byte, 0, 256))
		if err := index.addKey(computeRowKey(keyExternalID, content), next.line, group); err != nil {
			return err
		}
	}
	return nil
}

// hashExternalID is the transferHasher that covers only the postings and the external ID.
func hashExternalID(transfer *kaldenv1.ImportedTransfer) map[string][]entryHash {
	if normalizeExternalID(transfer.ExternalId) == "" {
		return nil
	}
	return hashEntries(&kaldenv1.ImportedTransfer{Postings: transfer.Postings, Reference: transfer.ExternalId})
}

// externalIDFilter is a Bloom filter with two bits for each ID. A false positive costs the read of one transfer.
type externalIDFilter [16 << 20]byte

func (f *externalIDFilter) listBitIndexes(externalID string) [2]uint32 {
	hash := xxhash.Sum64String(externalID)
	return [...]uint32{uint32(hash) % uint32(8*len(f)), uint32(hash>>32) % uint32(8*len(f))}
}

func (f *externalIDFilter) addID(externalID string) {
	for _, index := range f.listBitIndexes(externalID) {
		f[index/8] |= 1 << (index % 8)
	}
}

func (f *externalIDFilter) mayHaveID(externalID string) bool {
	for _, index := range f.listBitIndexes(externalID) {
		if f[index/8]&(1<<(index%8)) == 0 {
			return false
		}
	}
	return true
}

// checkStoredExternalIDs refuses each new row that another file has imported with the same external ID, at any time. It reads statements,
// because the search index can lag and needs a credential without prefixes. A later entry fails the condition of callImport.
func (i *importer) checkStoredExternalIDs(ctx context.Context) error {
	if i.externalIDLine == 0 || i.AllowRepeatedExternalIDs || i.report.ExistingTransferCount == i.report.TransferCount {
		return nil
	}
	filter, selected := new(externalIDFilter), map[*account]bool{}
	err := i.readBatches(ctx, "listing external IDs", i.report.ExistingTransferCount, func(b *batch) bool {
		for _, transfer := range b.request.Transfers {
			if externalID := normalizeExternalID(transfer.ExternalId); externalID != "" {
				filter.addID(externalID)
				i.selectStatements(transfer, selected)
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(accountReaderCount)
	limit := semaphore.NewWeighted(maxPendingEntryCount)
	var readCount atomic.Int64
	for checked := range selected {
		readers.Go(func() error {
			if err := i.collectExternalIDs(readerCtx, checked, filter, limit); err != nil {
				return fmt.Errorf("read account %q: %w", checked.id, err)
			}
			i.OnProgress("reading external IDs", readCount.Add(1), int64(len(selected)))
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return i.checkEntryHashes(ctx, hashExternalID, func(next record, transferID uint64) *LineError {
		return newLineError(next.line, "another file has imported a posting with the same accounts, amount and external_id=%.60q, as transfer_id=%d; "+externalIDRemedy,
			next.transfer.ExternalId, transferID)
	})
}

// selectStatements adds the accounts whose statements show any earlier copy of a posting of transfer. A copy is in those of both
// its accounts, so the shorter one suffices, and none if one has only entries of this import.
func (i *importer) selectStatements(transfer *kaldenv1.ImportedTransfer, selected map[*account]bool) {
	for _, posting := range transfer.Postings {
		shorter, longer := i.accounts[posting.DebitAccountId], i.accounts[posting.CreditAccountId]
		if shorter.entryCount > longer.entryCount {
			shorter, longer = longer, shorter
		}
		if shorter.entryCount > shorter.committedEntryCount && longer.entryCount > longer.committedEntryCount {
			selected[shorter] = true
		}
	}
}

// collectExternalIDs adds the entries of checked whose external ID may be in filter to laterEntries.
func (i *importer) collectExternalIDs(ctx context.Context, checked *account, filter *externalIDFilter, limit *semaphore.Weighted) error {
	weight := int64(min(checked.entryCount, entryPageSize))
	if err := limit.Acquire(ctx, weight); err != nil {
		return err
	}
	defer limit.Release(weight)
	request, collected := &kaldenv1.ListEntriesRequest{Id: checked.id, PageSize: entryPageSize}, map[entryHash][]uint64{}
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := i.readEntryPage(ctx, request)
		if err != nil {
			return err
		}
		request.PageToken = page.NextPageToken
		candidates := slices.DeleteFunc(page.Entries, func(entry *kaldenv1.Entry) bool {
			return entry.ExternalId == "" || !filter.mayHaveID(normalizeText(entry.ExternalId))
		})
		if err := i.readEntryHashes(ctx, checked.id, candidates, hashExternalID, collected); err != nil {
			return err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.Copy(i.laterEntries, collected)
	return nil
}
