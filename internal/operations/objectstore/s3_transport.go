package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

const maxErrorBodyBytes = 64 << 10

// s3Transport turns a response that does not come from S3 into a network error. The library judges by the status
// alone, so it would take a proxy's 404 for an absent object, and its maintenance page for a successful write.
// A response to HEAD has no body that shows its origin, so no request may use that method.
type s3Transport struct{ base http.RoundTripper }

func (t s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err != nil || isS3Result(request, response) {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if _ = response.Body.Close(); err != nil {
		return nil, err
	}
	var decoded minio.ErrorResponse
	if response.StatusCode < http.StatusMultipleChoices || xml.Unmarshal(body, &decoded) != nil || decoded.Code == "" {
		return nil, fmt.Errorf("the response with status=%d and body=%.200q does not come from an S3 server", response.StatusCode, body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// isS3Result reports whether the headers suffice to accept response.
func isS3Result(request *http.Request, response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusOK:
		needsETag := request.Method != http.MethodDelete && !request.URL.Query().Has("prefix")
		return !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") && (!needsETag || response.Header.Get("ETag") != "")
	case http.StatusNoContent:
		return request.Method == http.MethodDelete
	}
	return response.StatusCode == http.StatusPreconditionFailed && request.Method == http.MethodPut
}
