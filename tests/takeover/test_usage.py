"""A link's usage outlives the loss of both its ends' hosts, one after the other."""

import asyncio

from entlink.monitor.usage import Question
from entlink.monitor.usage_survey import UsageSurvey
from tests.runtime.test_usage import assert_billed
from tests.support.cluster import PATIENCE_S
from tests.support.commands import await_link
from tests.support.sites import A, B


def test_usage_follows_both_ends_to_their_standby(site, capsys):
    await_link(site.first, "a", "b")
    for orders, host in enumerate((A, B), 2):
        site.lose(host)
        await_link(site.first, "a", "b")
        assert_billed(site.first, capsys, "a:b", orders)


def test_no_figures_are_taken_from_a_process_that_has_been_replaced(site):
    await_link(site.first, "a", "b")
    (network := site.latest).incarnations["a"] = 1
    survey = UsageSurvey(site.first, network, Question(range(24)), PATIENCE_S)
    (usage,) = asyncio.run(survey.of(["a:b"], only_at="a"))
    assert not usage.is_verified and "has been replaced" in usage.why
