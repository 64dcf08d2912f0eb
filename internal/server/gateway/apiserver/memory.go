package apiserver

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

// The memory that calls reserve; journal/measurements/gateway-memory.md compares it with measurements.
const (
	memoryBudgetBytes = 512 << 20
	// maxRequestBytes limits an HTTP body or a gRPC message. It leaves 3,300 bytes for each item of
	// a full batch.
	maxRequestBytes = 32 << 20
	// callOverheadBytes and streamOverheadBytes are for goroutines, headers and buffers.
	callOverheadBytes   = 16 << 10
	streamOverheadBytes = 32 << 10
	// itemBytes is a ledger call with a result of ordinary size.
	itemBytes    = 1 << 10
	postingBytes = 128
	// These estimate the results that can be large. A read whose result is larger reserves the rest, or fails.
	balanceBytes     = 256
	entryBytes       = 256
	entryDetailBytes = 1 << 10
	evidenceBytes    = 48 << 10
	reportBytes      = 1 << 20
	scanPageBytes    = maxResponseBytes
)

// estimateCallBytes returns the memory that executing request takes, beside the request itself.
func estimateCallBytes(request any) (byteCount int) {
	switch request := request.(type) {
	case *kaldenv1.TransferRequest:
		return itemBytes + postingBytes*min(len(request.GetPostings()), ledger.MaxPostingCount)
	case *kaldenv1.BatchPostTransfersRequest:
		for _, transfer := range request.Transfers {
			byteCount += estimateCallBytes(transfer)
		}
		return byteCount
	case *kaldenv1.ImportTransfersRequest:
		return (itemBytes + postingBytes) * min(ledger.CountImportPostings(request), ledger.MaxImportPostingCount)
	case *kaldenv1.BatchOpenAccountsRequest:
		return itemBytes * len(request.Accounts)
	default:
		return itemBytes + estimateResultBytes(request)
	}
}

type pageRequest interface{ GetPageSize() int32 }

func getPageSize(request pageRequest) int {
	return min(max(cmp.Or(int(request.GetPageSize()), ledger.DefaultPageSize), 0), ledger.MaxPageSize)
}

// estimateResultBytes returns by how much the result of a read can exceed itemBytes.
func estimateResultBytes(request any) int {
	switch request := request.(type) {
	case *kaldenv1.ReadBalancesRequest:
		return balanceBytes * min(len(request.GetAccountIds()), ledger.MaxBatchSize)
	case *kaldenv1.ListEntriesRequest:
		pageSize := getPageSize(request)
		if request.GetAmountsOnly() {
			return entryBytes * pageSize
		}
		return (entryBytes + entryDetailBytes) * pageSize
	case *kaldenv1.GetEvidenceRequest, *kaldenv1.GetTransferRequest, *kaldenv1.GetReceiptRequest:
		return evidenceBytes
	case *kaldenv1.ListAccountsRequest, *kaldenv1.ListHoldsRequest, *kaldenv1.ListTransfersRequest:
		return entryDetailBytes * getPageSize(request.(pageRequest))
	case *kaldenv1.GetTrialBalanceRequest:
		return reportBytes // It replays part of the log.
	case *kaldenv1.ProveStatementRequest, *kaldenv1.ListAdminActionsRequest:
		return scanPageBytes
	default:
		return 0
	}
}

// resultBytesByRole covers the results of the methods that operators call.
var resultBytesByRole = map[config.Role]int{
	config.RoleAudit: scanPageBytes, config.RoleBackup: scanPageBytes, config.RoleAdmin: reportBytes, config.RoleMonitor: reportBytes,
}

// newReservation returns an empty reservation of the caller of ctx.
func (s *Server) newReservation(ctx context.Context) *admission.Reservation {
	return s.memory.NewReservation(authentication.GetCaller(ctx).Identity)
}

// isReadRole reports whether the methods of role change nothing, so that a result may be dropped.
func isReadRole(role config.Role) bool { return role == config.RoleRead || role == config.RoleAudit }

// reserveResult raises the reservation of a read from estimatedBytes to what response and its encoding take.
func (c *unaryCall) reserveResult(response proto.Message, estimatedBytes int) error {
	byteCount := measureMessage(response)
	if c.isJSON {
		byteCount *= 1 + jsonExpansion
	}
	if byteCount <= estimatedBytes {
		return nil
	}
	return c.reservation.ReserveBytes(byteCount - estimatedBytes)
}

// reserveRecords is reserveResult for a finished item of a stream. It drops a result that does not fit.
func (i *item) reserveRecords(reservation *admission.Reservation) {
	reader, hasRecords := i.call.(ledger.RecordReader)
	if !hasRecords {
		return
	}
	excessBytes := reader.CountRecordBytes() - i.resultBytes/(entryBytes+entryDetailBytes)*entryDetailBytes
	if excessBytes <= 0 {
		return
	}
	if i.err = reservation.ReserveWithHeadroom(excessBytes, refusalHeadroomBytes); i.err != nil {
		i.call = nil
		return
	}
	i.excessBytes = excessBytes
}
