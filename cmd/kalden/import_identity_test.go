//go:build cluster

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

func TestImportPostsNoRowOfAnotherFileAgain(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, dateOrder string, rows ...string) []string {
		path := writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))
		return []string{"import", clusterFlag, path, "--time-zone", timeZone, "--date-order", dateOrder}
	}
	deposit, salary, bonus, interest := ",EUR,,bank,shop,1,03/01/2019,", ",EUR,,bank,shop,20,04/01/2019,", ",EUR,,bank,shop,300,04/01/2019,", ",EUR,,bank,shop,4000,05/01/2019,"
	runKalden(t, buildArgs("Europe/Berlin", "dmy", deposit)...)
	const needsWaiver = "set --allow-recurring-rows and --import-id"
	requireKaldenFailure(t, needsWaiver, buildArgs("UTC", "dmy", deposit)...)
	requireKaldenFailure(t, needsWaiver, buildArgs("Europe/Berlin", "mdy", deposit)...)
	requireKaldenFailure(t, needsWaiver, buildArgs("Europe/Berlin", "dmy", salary)...)
	waiver := []string{"--allow-recurring-rows", "--import-id=second"}
	runKalden(t, append(buildArgs("Europe/Berlin", "dmy", salary), waiver...)...)
	requireKaldenFailure(t, `line 5: account "bank" has entries of another import`, buildArgs("Europe/Berlin", "dmy", deposit, salary, interest)...)
	runKalden(t, append(buildArgs("Europe/Berlin", "dmy", salary, bonus, interest), waiver...)...)
	requireKaldenFailure(t, `line 5: account "shop" already has a later entry`, buildArgs("Europe/Berlin", "dmy", deposit, salary, interest)...)
	requireKaldenFailure(t, "line 5: the file's transfers end here", append(buildArgs("Europe/Berlin", "dmy", salary, bonus), waiver...)...)
	requireKaldenFailure(t, "is in the future", buildArgs("UTC", "dmy", ",EUR,,bank,shop,50000,"+time.Now().Add(30*time.Minute).Format(time.RFC3339)+",")...)
	require.Equal(t, "4321", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestContinuedImportChecksFundsAfterAnotherImportsDebit(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows ...string) []string {
		return []string{"import", clusterFlag, writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))}
	}
	deposit := "1,EUR,,bank,shop,1000,2019-01-01T00:00:00Z,"
	runKalden(t, buildArgs(deposit)...)
	runKalden(t, buildArgs("2,EUR,,shop,bank,950,2019-01-02T00:00:00Z,")...)
	requireKaldenFailure(t, `line 5: account "shop" would fall to balance=-1`, buildArgs(deposit, "3,EUR,,shop,bank,51,2019-01-03T00:00:00Z,")...)
	runKalden(t, buildArgs(deposit, "3,EUR,,shop,bank,50,2019-01-03T00:00:00Z,")...)
}

func TestImportRefusesAnOverflowOfAnExistingBalance(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows ...string) []string {
		path := writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nfund,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))
		return []string{"import", clusterFlag, "--allow-overdrawn", path}
	}
	runKalden(t, buildArgs("1,EUR,,bank,shop,9223372036854775800,2019-01-01T00:00:00Z,")...)
	deposit, withdrawal := "2,EUR,,fund,shop,7,2019-01-02T00:00:00Z,", "3,EUR,,shop,fund,100,2019-01-04T00:00:00Z,"
	requireKaldenFailure(t, "written nothing:\nline 6: the balance of account \"shop\" would overflow", buildArgs(deposit, ",EUR,,fund,shop,1,2019-01-03T00:00:00Z,", withdrawal)...)
	requireKaldenFailure(t, "written nothing:\nline 5: the balance of account \"bank\" would overflow", buildArgs(",EUR,,bank,fund,9,2019-01-02T00:00:00Z,")...)
	runKalden(t, buildArgs(deposit)...)
	runKalden(t, buildArgs(deposit, withdrawal)...)
}

func TestImportRefusesAnotherTimeOfAnOpening(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(originalTime string) []string {
		return []string{"import", clusterFlag, writeTemporaryFile(t, importHeader+"bank,EUR,,,,,"+originalTime+",\nshop,EUR,,,,,"+originalTime+",\n")}
	}
	runKalden(t, "account", "open", clusterFlag, "bank", "--currency", "EUR")
	for _, originalTime := range []string{"2019-01-01T00:00:00Z", "2019-01-01T01:00:00+01:00", ""} {
		runKalden(t, buildArgs(originalTime)...)
	}
	requireKaldenFailure(t, "written nothing:\nline 3: account \"shop\" was opened with another original_time", buildArgs("2019-02-01T00:00:00Z")...)
}

func TestImportWithEqualRowsRefusesAChangedFirstRow(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(firstAmount string, flags ...string) []string {
		rows := "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n,EUR,,bank,shop," + firstAmount + ",2019-03-01,\n,EUR,,bank,shop,20,2019-03-01,"
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+rows)}, flags...)
	}
	idFlag := "--import-id=" + runKaldenJSON(t, buildArgs("1")...)["import_id"].(string)
	requireKaldenFailure(t, "--allow-equal-rows needs --import-id", buildArgs("2", "--allow-equal-rows")...)
	requireKaldenFailure(t, idFlag, buildArgs("1", "--allow-equal-rows")...)
	runKalden(t, buildArgs("1", "--allow-equal-rows", idFlag)...)
	requireKaldenFailure(t, "line 4: an earlier run has imported another transfer", buildArgs("2", "--allow-equal-rows", idFlag)...)
	require.Equal(t, "21", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportJoinsRowsOnlyWithItsFlag(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const firstDay, secondDay = "1,EUR,,bank,shop,500,2019-03-01,\n1,EUR,,shop,bank,20,2019-03-01,\n2,EUR,,bank,shop,3,2019-03-01,\n", "1,EUR,,bank,shop,4000,2019-03-02,\n"
	requireKaldenFailure(t, "written nothing:\nline 5: line 4 also has id=\"1\"", buildArgs(firstDay)...)
	// Releases that always joined rows gave the file this identity, on which the resumption of their imports depends.
	const idFlag = "--import-id=dbc4a50019bd49635274782bf94774c5"
	runKalden(t, buildArgs(firstDay, "--join-rows", idFlag)...)
	requireKaldenFailure(t, "to continue that import, set "+idFlag, buildArgs(firstDay, "--join-rows")...)
	requireKaldenFailure(t, "has entries of another import", buildArgs(firstDay+secondDay, "--allow-repeated-ids")...)
	requireKaldenFailure(t, `line 7: line 4 also has id="1"`, buildArgs(firstDay+secondDay, "--join-rows")...)
	require.EqualValues(t, 2, runKaldenJSON(t, buildArgs(firstDay+secondDay, "--join-rows", "--allow-repeated-ids", idFlag)...)["existing_transfer_count"])
	require.Equal(t, "4483", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportResumesAfterAnAccountWasClosed(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	const accounts = importHeader + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\nformer,EUR,,,,,2019-01-01T00:00:00Z,\n"
	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, accounts))
	runKalden(t, "account", "update", clusterFlag, "former", "--status=CLOSED")
	requireKaldenFailure(t, "status=CLOSED", "import", clusterFlag, writeTemporaryFile(t, accounts+",EUR,,bank,former,5,2019-03-01T00:00:00Z,"))
	runKalden(t, "import", clusterFlag, writeTemporaryFile(t, accounts+",EUR,,bank,shop,5,2019-03-01T00:00:00Z,"))
	require.Equal(t, "5", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportRefusesAValueDateInYearZeroByLine(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	content := strings.Replace(importHeader, "reference", "value_date", 1) + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n,EUR,,bank,shop,5,2019-03-01T00:00:00Z,0000-01-01"
	requireKaldenFailure(t, "written nothing:\nline 4: value_date=\"0000-01-01\"", "import", clusterFlag, writeTemporaryFile(t, content))
}

func TestImportDoesNotSkipAnEqualFirstRowWithAnotherID(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(timeZone, rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone", timeZone, writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const fee, salary = ",EUR,,bank,shop,1,2019-03-01,Fee\n", "TX-3,EUR,,bank,shop,20,2019-03-01,\n"
	runKalden(t, buildArgs("Europe/Berlin", "TX-1"+fee)...)
	requireKaldenFailure(t, `another file has imported id="TX-1"`, buildArgs("UTC", "TX-1"+fee)...)
	require.EqualValues(t, 1, runKaldenJSON(t, buildArgs("Europe/Berlin", "tx-1"+fee)...)["existing_transfer_count"])
	runKalden(t, buildArgs("Europe/Berlin", "TX-2"+fee+salary)...)
	require.Equal(t, "22", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportWithAnIDContinuesOneWithoutOnlyByItsFlag(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const fee, salary = ",EUR,,bank,shop,1,2019-03-01,Fee\n", "TX-3,EUR,,bank,shop,20,2019-03-01,\n"
	// A row without an id has the identity that earlier releases gave it with any id.
	idFlag := "--import-id=" + runKaldenJSON(t, buildArgs(fee)...)["import_id"].(string)
	for _, rows := range []string{"TX-2" + fee, "TX-2" + fee + salary} {
		requireKaldenFailure(t, "to continue that import, set "+idFlag, buildArgs(rows)...)
	}
	runKalden(t, buildArgs("TX-1"+fee+salary, idFlag)...)
	require.Equal(t, "21", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
	runKalden(t, buildArgs("TX-2"+fee, "--import-id=evening", "--allow-equal-rows")...)
	require.Equal(t, "22", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}
