package monitoring

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/kalden/kalden/internal/server/config"
)

const maxReasonBytes = 200

// CheckGatewayReadiness returns nil if the gateway at gatewayURL accepts transfers. caFile holds the API CA.
func CheckGatewayReadiness(ctx context.Context, caFile, gatewayURL string) error {
	authorities, err := config.LoadCertificatePool(caFile)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(gatewayURL, "/")+"/readyz", nil)
	if err != nil {
		return err
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes))
		return fmt.Errorf("%s answered %s: %q", request.URL, response.Status, reason)
	}
	return nil
}
