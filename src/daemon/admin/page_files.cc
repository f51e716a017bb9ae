#include "daemon/admin/page_files.h"

#include "base/embed.h"

ABREAST_EMBED(kPageHtml, ABREAST_PAGE "/index.html");
ABREAST_EMBED(kPageStyle, ABREAST_PAGE "/page.css");
ABREAST_EMBED(kPageScript, ABREAST_PAGE "/page.js");
ABREAST_EMBED(kPageCharts, ABREAST_PAGE "/charts.js");
ABREAST_EMBED(kPageIcon, ABREAST_PAGE "/icon.svg");
ABREAST_EMBED(kUplotStyle, ABREAST_UPLOT "/uPlot.min.css");
ABREAST_EMBED(kUplotScript, ABREAST_UPLOT "/uPlot.iife.min.js");

namespace abreast::admin {

std::vector<PageFile> page_files() {
  constexpr const char* kStyle = "text/css; charset=utf-8";
  constexpr const char* kScript = "text/javascript; charset=utf-8";
  return {{"/", "text/html; charset=utf-8", kPageHtml}, {"/page.css", kStyle, kPageStyle},
          {"/page.js", kScript, kPageScript},           {"/charts.js", kScript, kPageCharts},
          {"/icon.svg", "image/svg+xml", kPageIcon},    {"/uplot.css", kStyle, kUplotStyle},
          {"/uplot.js", kScript, kUplotScript}};
}

}  // namespace abreast::admin
