package apiserver

import (
	"cmp"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// maxResponseBytes is the largest message that a gRPC client accepts by default.
	maxResponseBytes = 4 << 20
	// resultFramingBytes covers the tag and the length of a result in a list.
	resultFramingBytes = 4
	// maxErrorBytes keeps a status, percent-encoded, within the 8 KiB of trailers that gRPC clients accept by default.
	maxErrorBytes  = 2 << 10
	truncationMark = "..."
)

// fitBatchResponse shortens the explanations in a batch's results if the response would otherwise
// exceed maxResponseBytes. The other fields of a result always fit its equal share.
func fitBatchResponse(response any) {
	switch response := response.(type) {
	case *kaldenv1.BatchPostTransfersResponse:
		fitResults(response.SizeVT(), response.Results, func(result *kaldenv1.TransferResult) *string { return &result.Message })
	case *kaldenv1.BatchOpenAccountsResponse:
		fitResults(response.SizeVT(), response.Results, func(result *kaldenv1.OpenAccountResult) *string {
			return &cmp.Or(result.Error, &kaldenv1.Error{}).Message
		})
	}
}

func fitResults[Result ledgerMessage](responseBytes int, results []Result, getMessage func(Result) *string) {
	if responseBytes <= maxResponseBytes {
		return
	}
	for _, result := range results {
		message, excessBytes := getMessage(result), result.SizeVT()+resultFramingBytes-maxResponseBytes/len(results)
		*message = truncateText(*message, len(*message)-excessBytes)
	}
}

func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:max(0, maxBytes-len(truncationMark))], "") + truncationMark
}
