//go:build cluster || loadbalancers

package main

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func newHTTPClient(t *testing.T, clusterFile string) (*http.Client, *config.Cluster) {
	cluster, err := config.LoadCluster(clusterFile)
	require.NoError(t, err)
	authorities, err := config.LoadCertificatePool(cluster.CAFile)
	require.NoError(t, err)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}, cluster
}
